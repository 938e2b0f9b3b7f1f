# One command for an operator

**Problem.** Tried as a customer would, an election with 17 nodes took 73 commands. Of those, 51 were the operators' join, test of the backup and run. It [now takes 34](../docs/walk-through.md).

| question | chosen | not chosen |
|---|---|---|
| Where the one command goes | `quorate node`, which reads the role from the invitation | `election join --run`: the launcher chooses a node's JVM options by the command's first words |
| How a restart knows that it has joined | A note with the invitation's hash, written once the coordinator has been told | "The election folder is finished" would run last year's election under this year's invitation, and leave the coordinator waiting after a crash |
| When the backup is made | Before joining | Afterwards, a wrong path would be found days later, with the coordinator gone |
| Next year's file | Parsed and written again, as the desk's form does. It loses comments | Editing lines of text fails on inline tables and on texts of several lines |
| A unit for each election | All its files in one state folder, where the operator joins as the unit's user | Three folders, as the unnamed units have, which take six commands to fill |
| Confirming in Kubernetes | At the pod's terminal | `--yes` in the manifest would sign unseen at every restart |
| A key that its group can read | Accepted, since Kubernetes gives a volume's files to a group | The registrar's secret is still refused so, since no recipe mounts it |

## What was checked

No container engine, cluster or running systemd was at hand, and neither were hadolint, kube-linter or kubeconform. These ran once, and are not in the tests.

| files | by | findings |
|---|---|---|
| The Dockerfile | `dockerfile-utils lint`; `trivy config` 0.70.0 | none |
| The manifests | `kustomize build` 5.8.1; the schemas of `kubernetes-models` | none |
| | `trivy config` | 99 of 102 checks passed. There is no CPU limit, since throttling would lengthen members' waits. The namespace and the registry are the operator's to give |
| The named units | `systemd-analyze verify`, with the launcher's path changed | none |
