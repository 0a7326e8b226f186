# 352. A leader keeps custodians apart

Any custodian could freeze or close any account ([U25](../bugs/u25-custodians-freeze-each-other.md)). A custodian must still be able to freeze an account whose owner's key is stolen, and the accounts that exist do not name a custodian. Only the last of these options was built.

| Option | Why, or why not |
|---|---|
| A lane controls only its signer's accounts | It is one line, and verifiers would enforce it. But nobody online could freeze a stolen key, even on a ledger with one custodian. |
| Each account names its custodian | It changes every account's format and evidence, and protects none that exists. |
| The teller refuses | A custodian, or whoever has stolen its key, signs for itself. |
| Every member screens, as for names | Members must agree, so they cannot go by the roster, which alone knows the issuers. |
| The leader refuses the batch | A batch has many callers' payments. |
| **The leader marks the one request, and members skip it** | It needs no step of the operator's, and a ledger with one custodian is as it was. |

A custodian has a lane in every bucket. So an account is another custodian's if its owner has a lane beside it that may freeze. That follows a move, a restore and a dismissal with no further rule.

The mark is a new value in the log, and so takes level 4. Verifiers do not check it. A lying leader can therefore let a custodian through, and can bar a request, as it could always drop one.
