# `reprise test` runs every story and plan in this folder. After a fix, this command adds a plan:
#
#     reprise verify FINDING --save regressions

wait 3s
cut_power all
wait 1s
restart all
wait 3s
