# `doctor` passed ports and files of another user

**Found by** an independent test of the operator's tools. `doctor` exited 0 and the node exited 1 if another user's process had its
port, or if `state/weights` or `last-run.*` belonged to another user, as after one run as root.

**Cause.** A listener with a hidden process id was taken for the site's node, and only the top of the state directory was tested.

**Fix.** Such a listener counts as the node only while the state directory is locked. The node's files in the state directory, the runtime
directory and the last-run files must be accessible. A first version tested every entry, and failed on `lost+found`.

**Cost.** None. Run as root, `doctor` still cannot tell what the node's user may open.

**Tests.** `test_listener_of_another_user_is_the_node_only_while_its_state_is_locked` and `test_file_of_another_user_fails` in
`tests/admin/test_doctor.py`.
