# `forget` took the last gateway that ran

**Found by** reading the code, and then shown on three nodes.

**How it showed.** One gateway was drained and stopped, as the manual says to retire one. `forget` took the other, and no command could then reach the cluster.

**Cause.** The check for the last gateway counted members, retired ones too.

**Fix.** The sender also refuses if `status` shows no other gateway alive. To count only undrained gateways would refuse a sound request, since a drained one serves.

**Two at once.** An independent test sent two `forget`s at once, and in 2 runs of 8 they took both gateways that ran. From format level 9, `Forget` names the view that it was decided on, as `SetDraining` does.
The second is then refused as stale, and its sender checks again. It leaves out gateways that the view has forgotten, since the leader's status may be a round behind. `VoterChangesTest.twoForgetsAtOnceLeaveAGatewayThatRuns` tests it.

**Test.** `VoterChangesTest.norIsTheLastOneThatRuns` has the rule. That `forget` applies it was checked on real nodes, as was that it passes once the other gateway runs.
