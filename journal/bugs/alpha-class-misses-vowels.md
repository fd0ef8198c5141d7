# `[[:alpha:]]` misses the vowel signs of Thai and Hindi

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19, on OpenStreetMap's values.

**How it showed.** A slug made by `[^[:alnum:]]+` tore `मुंबई` apart.

**Cause.** The class was Unicode's category of letters. ICU takes the property Alphabetic, which has many marks too.

**Fix.** Nine classes were compared with MySQL's over all characters below U+1F000. `alpha`, `alnum`, `upper`, `lower`, `word`, `graph` and `print` gained what they lacked.

**Test.** `TestClassesHaveTheLettersOfAllScripts` in `internal/sql/compat`.

34 characters still differ, such as combining Latin letters. MySQL's ICU has a later Unicode than Go.
