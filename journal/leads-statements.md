# Leads about SQL statements

Each was tried beside MySQL 9.6, and is left as it is.

- **A joined `UPDATE` that reads a column before it assigns it** gets the old value. MySQL promises no order there. It
  gave the new value when that table came first in its plan, and a mix of both when it came second.
- **70,000 warnings in one `CALL`** take as long as the same loop without them, about 0.3 ms a round.
- **A list of 4,900 values** took 1.7 s for an index's second column beside a range on its first, and 1,000 values 0.06 s.
  Nine other shapes took at most 0.06 s. The answers were right.
- **10,000 generated `ALTER TABLE` statements** showed some that MySQL refuses and that run here without harm to a value:
  a default on a `TEXT` column, `NULL` on a key's column, `SET DEFAULT` on a generated column (which has no effect), a
  rename that a formula follows, a formula or check on an `AUTO_INCREMENT` column, and a new `NOT NULL` date or shape.
  After `ALTER ... DROP DEFAULT`, a nullable column takes NULL where MySQL demands a value.
- **In a procedure, `SET i = '12x' + 1`** gives 13, where MySQL fails. Seen once, and not mended.
- **`INSERT ... SELECT ... LEFT JOIN` of the target, with `ON DUPLICATE KEY UPDATE`,** got error 1054 once, and not in two further tries.
