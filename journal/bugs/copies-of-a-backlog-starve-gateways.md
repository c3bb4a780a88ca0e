# Copies of a backlog starve gateways

**What happened.** After a power cut of every node, 128 senders had a batch each for four one-core gateways. The catalog was back after 18 s and the replicas after 38, but the gateways took up to 188 s, and 113 batches were given up.
With two gateways and 5M pairs, no large batch was acknowledged in two minutes.

**Why.** The client copied each waiting batch to one gateway after another, and sent a refused one again every second. One gateway took in 15 to 23 MB a second for 75 s, and acknowledged nothing. Receiving and refusing took its core,
and the thread that read the names, for which every batch waited, got 2% of it.

**The fix.** A large call is no longer copied to a gateway that holds another of the client's and has taken none meanwhile. After each refusal by one gateway, it rests twice as long, up to eight times `Retry-After`.

**Not confirmed.** The run with four gateways was not repeated. With 24, no batch was given up before the fix or after.

**What is left.** A gateway still reads and discards every refused upload at full speed, so other clients that repeat without rest can do the same to it.

My first guess was the parser, which 60 batches shared in equal turns, so that none might end before its deadline. `ParserCores` now serves the oldest upload first, and counts each byte as a microsecond younger, so that live batches pass a bulk load. Its gain was not measured.
The second run showed the parser at under a tenth of the core, so it was not the cause there.
