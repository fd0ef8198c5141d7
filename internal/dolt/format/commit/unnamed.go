package commit

// UnnamedMessage is that of a transaction which gave none.
const UnnamedMessage = "Transaction commit"
