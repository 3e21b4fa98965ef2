# Where the time goes at the mission's load

## Question

Do 20 readers with 100,000 parts in 1,000 tables hold 2 GB/s of SQL inserts, with merges, retention, the collector and verified
queries through the SQL endpoint, and through five kinds of fault? How far is each phase from the hardware's limit, and what breaks
first above that load? Do queries scale from 20 to 100 readers?

A cluster of six machines first tests the deployment, and measures one writer's and one link's capacity, which set the fleet's size.
