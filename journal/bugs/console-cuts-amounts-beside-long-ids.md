# The console still cut amounts, and showed two wrong figures

- **Found by** an independent tester (a model), in a real browser.
- **How it showed.** Beside a merchant's id of 32 characters, a refund of 1,234.56 showed as "1" at 1280 px. Other cards cut amounts between 900 and
  1024 px. A failed `keep_fee` payment was said to have kept its fee, and a blocked merchant's money was called payable. In an outage the
  console blamed its own node, whose status takes 3 s then.
- **Cause.** A table that was wider than its card scrolled, with its amounts in the last column. An earlier fix let one kind of cell wrap, and
  tested one width. Rows wrapped only below 700 px, whatever their card's width.
- **Fix.** One rule: a table that does not fit its card wraps its rows. Every id may break. The fee's tile gives what the fee account keeps now,
  a blocked merchant has nothing payable, and a node is called silent after 6 s.
- **Test.** `ConsoleLayoutTest`, which tries the longest ids and amounts at ten widths from 320 px.
