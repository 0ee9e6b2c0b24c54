# heads-6: the question to the remote prompts

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** With `GIT_ASKPASS` set, a remote that wanted a password brought a prompt for 10 s.

**Cause.** Only the terminal's and SSH's prompts were turned off.

**Fix.** That one is too, and so `core.askPass`. A note says when the remote has not answered.

**Cost, and what is left.** A CI job that gives its credentials through `GIT_ASKPASS` cannot ask. It needs a credential helper.

**Test.** `a_remote_that_wants_a_password_brings_no_prompt`.
