# Where the time goes

## Questions, in the order in which clusters were borrowed

1. At the brief's size, which is 24 one-core machines, 60 million accounts and the peak with its flash sale, what do the machines do with their time, and why are the slowest payments slow?
   One machine cannot answer that, since its packets are nearly free and its cores do not stall apart.
