# Varying the pace of executables
