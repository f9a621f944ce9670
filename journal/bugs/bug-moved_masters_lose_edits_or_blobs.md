# `init` dropped a moved master's edits, and accepted fewer masters

**Found by** an independent model that read the operator's tools.

**Symptom.** A sole master on a new host had the default quota and retention again. With an external etcd, `init` replaced
three masters by one, whose disk may lack blobs that the other two hold.

**Cause.** Edits were looked up by the node's name, which follows its host. The check of the masters exempted an
external etcd, so that they can move.

**Fix.** A new master takes the edits of the one that it replaces, and a smaller number of masters is refused.

**Also.** The procedure for a master's leaked keys left the tokens that its admin token could have created. It now revokes
them. Tying tokens to the admin token was rejected, since each ordinary rotation would lock out every user.

**Test.** `tests/unit/test_moved_masters.py`
