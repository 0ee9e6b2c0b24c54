# A coordinator takes no write after an undone promotion

**Found by** reading the code.

**How it showed.** A promoted host was made a standby again, while another stayed away. Running coordinators refused the primary until they were restarted.

**Cause.** Every host had to show that it lacked the later timeline.

**Fix.** The promoted host must, and all that answer. An absent host may have been promoted at any time, and no other coordinator waits for it.

**Cost, and what is left.** If the promoted host itself stays away, a restart is still needed. It may hold confirmed results, and only a person knows that it is gone.

**Test.** `a_promotion_is_forgotten_though_another_host_stays_away`.
