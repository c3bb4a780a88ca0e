# Pods whose certificate had expired could not be rolled

**Found by** an independent test of the operator's tools, with processes for pods.

**How it showed.** After the Secret was renewed, each set's first new pod never got ready, so the roll stopped. No `/readyz` named the certificate.

**Cause.** A node reads its certificate only as it starts. The old pods were shut out, but passed their liveness probes.

**Fix.** `RenewalWatch` ends a node whose certificate has expired once a valid one is on its disk, and the kubelet or systemd starts it. Until then `/readyz` gives the date.

**Options that lost.** Ending at every start, or failing `/healthz`: no node could then say why, and the kubelet would back off for minutes. Reloading in place needs a change in each of three TLS stacks.

**Cost.** An expired node that nothing supervises stops when it gets its new certificate. It needed a restart anyway.

**Test.** `RenewalWatchTest`.
