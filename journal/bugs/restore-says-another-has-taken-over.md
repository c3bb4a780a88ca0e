# A lone restore said that another had taken over

**Found by** an independent test of the operator's tools.

**How it showed.** A restore passed from one gateway to another, and both worked on it. One finished, and the other's refusal reached the command, although the cluster was whole.

**Cause.** The refused gateway asked its own copy of the layout whether the restore was whole, and had not yet heard.

**Fix.** It reads the catalog first. The check of the count does the same.

**Cost.** None.

**Test.** None in the project: it needs two real gateways to race. The tester's script shows it.
