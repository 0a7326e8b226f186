# U39. A node that happened to restart migrated its folder for good

## How it showed

**Found by** a reading of the manual's warnings.

The new build was installed beside running nodes of 9ce1192c. One that restarted migrated its folder, and neither build could then bring it back beside its old colleagues.

## Cause

A start took the presence of the new program for the operator's decision to upgrade.

## Fix

The upgrade stops every node first. So a node with an old folder now dials its colleagues and the main members, and waits while any of them answers as the first release. Its log names them.

A flag was the other choice. It was not taken, because the steps in the last release's manual would then have started no node.

With real nodes of 9ce1192c, the restarted node kept its folder, and the old build took it back. The manual's upgrade then worked as before.

## Cost

A node that waits shows as down in `kedge status`, where it used to raise an alarm. A machine that is silent adds a second to the upgrade, and one that hangs adds four. If all those peers are down or out of reach, as after a power cut, the node still migrates.

## Tests

`test_a_node_migrates_only_once_its_peers_of_the_first_release_have_stopped`
