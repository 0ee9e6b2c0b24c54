# The store on five machines

## The question

On five machines with their own disks, does the store hold 60,000 operations a second, fail over as quickly as on one machine, and lose nothing when their power is cut?

One machine cannot tell. There all five nodes share a disk and a kernel, a killed node's connections close at once, and a kill leaves the page cache whole.
The smallest cluster that answers it has five servers of four cores, and one machine for the clients.
