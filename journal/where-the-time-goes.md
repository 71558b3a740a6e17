# Where the time goes

## Questions, in the order in which clusters were borrowed

1. At the brief's size, which is 24 one-core machines, 60 million accounts and the peak with its flash sale, what do the machines do with their time, and why are the slowest payments slow?
   One machine cannot answer that, since its packets are nearly free and its cores do not stall apart.
2. Which of the waits on a payment's way can go, and does it help if clients spare a slow gateway? A trial build changes its rules every five seconds, on 24 machines.
