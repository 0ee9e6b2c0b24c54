# Where the time goes

## The question, written before the cluster was started

The main job at full size is one default hunt on 1,000 one-core workers: a new build goes in, and shrunk findings come out.
How long does that take beside the least that the machines could need, and what do the workers wait for?
One machine cannot say, because a build's delivery, the coordinators' load and the last findings' shrinking all grow with the number of workers.
