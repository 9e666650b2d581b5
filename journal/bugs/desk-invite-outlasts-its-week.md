# A desk's invite outlasted its week

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** One was first used after 20 days, and another after its stock had expired.

**Cause.** The desk took the later of the two limits, and the manual promises both.

**Fix.** It takes the earlier, and the page shows the time.

**Test.** `an_invite_lasts_a_week_although_its_stock_lasts_longer`, and `an_address_gets_its_share_each_day…`.

**Cost.** An invite from a stock's last day lasts under a day. The desk replaces one that has expired unused.
