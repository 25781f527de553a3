// The SQL subset. Its tokens come from the hand-written Lexer, by way of Tokens.
// It is written so that SLL prediction is enough: no decision depends on the calling rule.
parser grammar SqlGrammar;

tokens {
  NAME, QUOTED_NAME, INTEGER, DECIMAL, STRING, PARAMETER,
  OPEN, CLOSE, OPEN_BRACKET, CLOSE_BRACKET, COMMA, DOT, COLONS,
  PLUS, MINUS, STAR, SLASH, PERCENT, CARET, OPERATOR, EQUALS, COMPARISON, ARROW,
  // Tokens tells these from a plain parenthesis or name, which would take long lookahead here.
  OPEN_QUERY, VALUE_LIST, ROW_CALL, EXTRACT_CALL, POSITION_CALL, SUBSTRING_CALL, TRIM_CALL,
  // A function that is written without parentheses, such as current_date.
  NILADIC,
  // A word that PostgreSQL reserves, and an operator, that the subset has no use for.
  RESERVED, OTHER_SYMBOL,
  // From here on each token is the keyword of its name.
  ALL, AND, ANY, ARRAY, AS, ASC, BETWEEN, CASE, CAST, CHECK, COLUMN, CONSTRAINT, CREATE,
  CROSS, DEFAULT, DEFERRABLE, DESC, DISTINCT, DO, ELSE, END, FALSE, FETCH, FOR, FROM, GROUP,
  HAVING, ILIKE, IN, INNER, INTO, IS, ISNULL, JOIN, LEFT, LIKE, LIMIT, NOT, NOTNULL, NULL,
  OFFSET, ON, ONLY, OR, ORDER, OUTER, PRIMARY, RETURNING, SELECT, SOME, TABLE, THEN, TO, TRUE,
  UNIQUE, USING, WHEN, WHERE, WITH, BOTH, COLLATE, EXCEPT, INTERSECT, LATERAL, LEADING, RIGHT, TRAILING,
  UNION, WINDOW,
  ABORT, ADD, ALTER, ALWAYS, BEGIN, BY, CASCADE, CHARACTER,
  CHARACTERISTICS, COMMIT, COMMITTED, CONFLICT, CONTINUE, COPY, CSV, DEALLOCATE, DELETE,
  DELIMITER, DISCARD, DOUBLE, DROP, ESCAPE, EXISTS, EXPLAIN, FIRST, GENERATED, HEADER,
  IDENTITY, IF, INDEX, INSERT, INTERVAL, ISOLATION, KEY, LAST, LEVEL, LOCAL, NEXT, NO,
  NOTHING, NULLS, OF, OVERRIDING, PRECISION, PREPARE, QUOTE, READ, REPEATABLE, RESET, RESTART,
  RESTRICT, ROLLBACK, ROW, ROWS, SERIALIZABLE, SESSION, SET, SHARE, SHOW, START, STDIN,
  STDOUT, SYSTEM, TIME, TRANSACTION, TRUNCATE, UNCOMMITTED, UNKNOWN, UPDATE, VALUE, VALUES,
  VARYING, WITHOUT, WORK, WRITE, ZONE, YEAR, MONTH, DAY, HOUR, MINUTE, SECOND,
  AT, CURRENT, FILTER, FOLLOWING, MATERIALIZED, ORDINALITY, OVER, PARTITION, PRECEDING, RANGE,
  RECURSIVE, RENAME, UNBOUNDED
}

root: statement EOF;

statement
  : command                                                                   # commandStatement
  | EXPLAIN command                                                           # explain
  | (BEGIN (WORK | TRANSACTION)? | START TRANSACTION) transactionModes?       # begin
  | (COMMIT | END) (WORK | TRANSACTION)?                                      # commit
  | (ROLLBACK | ABORT) (WORK | TRANSACTION)?                                  # rollback
  | SET (SESSION CHARACTERISTICS AS)? TRANSACTION transactionModes            # setTransaction
  | SET (SESSION | LOCAL)? (TIME ZONE | setting (TO | EQUALS))
    (DEFAULT | settingValue (COMMA settingValue)*)                            # set
  | SHOW (ALL | TIME ZONE | TRANSACTION ISOLATION LEVEL | setting)            # show
  | RESET (ALL | TIME ZONE | setting)                                         # reset
  | DISCARD (ALL | name)                                                      # discard
  | DEALLOCATE PREPARE? (ALL | name)                                          # deallocate
  | COPY (qualifiedName names? | OPEN select CLOSE)
    (FROM | TO) (STDIN | STDOUT | STRING) WITH?
    (OPEN copyOption (COMMA copyOption)* CLOSE | oldCopyOption*)              # copy
  ;

command
  : select | insert | update | delete
  | createTable | createIndex | alterTable | drop | truncate
  ;

// Sessions

transactionModes: transactionMode (COMMA? transactionMode)*;

transactionMode
  : ISOLATION LEVEL (SERIALIZABLE | REPEATABLE READ | READ (COMMITTED | UNCOMMITTED))
  | READ (ONLY | WRITE)
  | NOT? DEFERRABLE
  ;

setting: name (DOT name)*;

settingValue: (PLUS | MINUS)? (INTEGER | DECIMAL) | STRING | ON | TRUE | FALSE | name;

copyOption: label (settingValue | STAR | names)?;

oldCopyOption: CSV | HEADER | (DELIMITER | NULL | QUOTE | ESCAPE) AS? STRING;

// Definitions

createTable
  : CREATE TABLE ifNotExists? qualifiedName OPEN tableElement (COMMA tableElement)* CLOSE
  ;

tableElement: columnDefinition | tableConstraint;

columnDefinition: name type columnConstraint*;

columnConstraint
  : (CONSTRAINT name)?
    ( NOT? NULL
    | DEFAULT value
    | PRIMARY KEY
    | UNIQUE
    | CHECK OPEN expression CLOSE
    | GENERATED (ALWAYS | BY DEFAULT) AS IDENTITY
    )
  ;

tableConstraint: (CONSTRAINT name)? ((PRIMARY KEY | UNIQUE) names | CHECK OPEN expression CLOSE);

createIndex
  : CREATE UNIQUE? INDEX (ifNotExists? index=name)? ON qualifiedName (USING method=name)?
    OPEN sortItem (COMMA sortItem)* CLOSE
  ;

alterTable: ALTER TABLE ifExists? ONLY? qualifiedName (renaming | alteration (COMMA alteration)*);
renaming: RENAME (COLUMN? column=name)? TO newName=name;

alteration
  : ADD (COLUMN? ifNotExists? columnDefinition | tableConstraint)
  | DROP (CONSTRAINT | COLUMN)? ifExists? name (CASCADE | RESTRICT)?
  ;

drop: DROP (TABLE | INDEX) ifExists? qualifiedName (COMMA qualifiedName)* (CASCADE | RESTRICT)?;

truncate
  : TRUNCATE TABLE? qualifiedName (COMMA qualifiedName)* ((RESTART | CONTINUE) IDENTITY)?
    (CASCADE | RESTRICT)?
  ;

ifExists: IF EXISTS;

ifNotExists: IF NOT EXISTS;

// Mutations

insert
  : INSERT INTO qualifiedName (AS name)? names? (OVERRIDING SYSTEM VALUE)?
    (DEFAULT VALUES | select | subselect)
    onConflict? returning?
  ;

valuesRow: OPEN expression (COMMA expression)* CLOSE;

onConflict
  : ON CONFLICT (names | ON CONSTRAINT name)? DO (NOTHING | UPDATE SET assignments where?)
  ;

update: UPDATE qualifiedName (AS? name)? SET assignments where? returning?;

delete: DELETE FROM qualifiedName (AS? name)? where? returning?;

assignments: assignment (COMMA assignment)*;

assignment: name EQUALS expression;

returning: RETURNING selectItems;

// Queries

select: with? block (setOperator block)* orderBy? (limit | offset | lock)*;
with: WITH RECURSIVE? commonTable (COMMA commonTable)*;
commonTable: name names? AS (NOT? MATERIALIZED)? subselect;
setOperator: (UNION | INTERSECT | EXCEPT) (ALL | DISTINCT)?;
block
  : SELECT (ALL | DISTINCT (ON OPEN distinctOn=expressions CLOSE)?)? selectItems?
    (FROM fromItem (COMMA fromItem)*)?
    where?
    (GROUP BY groupBy=expressions)?
    (HAVING having=expression)?
    (WINDOW namedWindow (COMMA namedWindow)*)?
  | VALUE_LIST valuesRow (COMMA valuesRow)*
  | OPEN_QUERY (select | subselect) CLOSE
  ;

subselect: OPEN (select | subselect) CLOSE;

selectItems: selectItem (COMMA selectItem)*;

selectItem: (qualifiedName DOT)? STAR | expression (AS label | name)?;

fromItem: relation join*;

join
  : CROSS JOIN relation
  | (INNER | (LEFT | RIGHT) OUTER?)? JOIN relation (ON expression | USING names)
  ;

relation
  : LATERAL?
    (qualifiedName (OPEN expressions? CLOSE (WITH ORDINALITY)?)? | OPEN (select | fromItem) CLOSE)
    (AS? name names?)?
  ;

where: WHERE expression;

orderBy: ORDER BY sortItem (COMMA sortItem)*;
sortItem: expression (ASC | DESC)? (NULLS (FIRST | LAST))?;

limit: LIMIT (ALL | expression) | FETCH (FIRST | NEXT) value? (ROW | ROWS) ONLY;

offset: OFFSET expression (ROW | ROWS)?;

lock: FOR ((NO KEY)? UPDATE | KEY? SHARE) (OF name (COMMA name)*)?;

namedWindow: name AS window;
window: OPEN name? (PARTITION BY expressions)? orderBy? frame? CLOSE;
frame: (ROWS | RANGE) (BETWEEN frameBound AND frameBound | frameBound);
frameBound: (UNBOUNDED | value) (PRECEDING | FOLLOWING) | CURRENT ROW;

// Expressions, from the loosest binding to the tightest

expressions: expression (COMMA expression)*;

expression: conjunction (OR conjunction)*;

conjunction: negation (AND negation)*;

negation: NOT negation | comparison test*;

test: ISNULL | NOTNULL | IS NOT? (NULL | TRUE | FALSE | UNKNOWN | DISTINCT FROM comparison);

comparison
  : left=membership
    ( operator=(EQUALS | COMPARISON)
      ((ANY | SOME | ALL) OPEN (select | expression) CLOSE | right=membership)
    )?
  ;

membership
  : value
    ( NOT?
      ( BETWEEN value AND value
      | IN OPEN (select | expressions) CLOSE
      | (LIKE | ILIKE) ((ANY | SOME | ALL) OPEN expression CLOSE | value (ESCAPE value)?)
      )
    )?
  ;

value
  : primary (OPEN_BRACKET expression CLOSE_BRACKET)?
  | value COLONS type
  | operator=(PLUS | MINUS) value
  | value COLLATE qualifiedName
  | value operator=AT TIME ZONE value
  | value operator=CARET value
  | value operator=(STAR | SLASH | PERCENT) value
  | value operator=(PLUS | MINUS) value
  | value operator=OPERATOR value
  | value operator=OPERATOR (ANY | SOME | ALL) OPEN (select | expression) CLOSE
  ;

primary
  : (INTEGER | DECIMAL | STRING | NULL | TRUE | FALSE)                        # literal
  | PARAMETER                                                                 # parameter
  | DEFAULT                                                                   # defaultValue
  | NILADIC (OPEN expressions? CLOSE)?                                        # niladic
  | INTERVAL STRING intervalField?                                            # interval
  | typeName modifiers? zone? (STRING | PARAMETER)                            # typedLiteral
  | EXISTS subselect                                                          # exists
  | qualifiedName OPEN (STAR | (DISTINCT | ALL)? expressions orderBy?)? CLOSE
    (FILTER OPEN where CLOSE)? (OVER (name | window))?                        # call
  | qualifiedName OPEN namedArgument (COMMA namedArgument)* CLOSE             # namedCall
  | (LEFT | RIGHT) OPEN expressions CLOSE                                     # sideCall
  | EXTRACT_CALL OPEN (name | STRING | PARAMETER) FROM expression CLOSE       # extract
  | POSITION_CALL OPEN value IN value CLOSE                                   # position
  | SUBSTRING_CALL OPEN expressions
    (FROM from=expression)? (FOR count=expression)? CLOSE                     # substring
  | TRIM_CALL OPEN (BOTH | LEADING | TRAILING)? expressions?
    (FROM expression)? CLOSE                                                  # trim
  | qualifiedName DOT STAR                                                    # wholeRow
  | qualifiedName                                                             # column
  | CAST OPEN expression AS type CLOSE                                        # cast
  | CASE operand=expression? when+ (ELSE otherwise=expression)? END           # caseExpression
  | ARRAY OPEN_BRACKET expressions? CLOSE_BRACKET                             # array
  | ARRAY subselect                                                           # arraySubquery
  | OPEN select CLOSE                                                         # subquery
  | ROW_CALL? OPEN expressions CLOSE (DOT label)?                             # parenthesized
  ;

namedArgument: name ARROW expression;
when: WHEN expression THEN expression;

intervalField: YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;

type: typeName modifiers? zone? (OPEN_BRACKET CLOSE_BRACKET)?;

modifiers: OPEN INTEGER (COMMA INTEGER)? CLOSE;

typeName: DOUBLE PRECISION | CHARACTER VARYING | qualifiedName;

zone: (WITH | WITHOUT) TIME ZONE;

// Names

names: OPEN name (COMMA name)* CLOSE;

qualifiedName: name (DOT label)*;

// After AS or a dot, any word will do.
label
  : name | NILADIC | RESERVED
  | ALL | AND | ANY | ARRAY | AS | ASC | BETWEEN | CASE | CAST | CHECK | COLUMN | CONSTRAINT
  | CREATE | CROSS | DEFAULT | DEFERRABLE | DESC | DISTINCT | DO | ELSE | END | FALSE | FETCH
  | FOR | FROM | GROUP | HAVING | ILIKE | IN | INNER | INTO | IS | ISNULL | JOIN | LEFT | LIKE
  | LIMIT | NOT | NOTNULL | NULL | OFFSET | ON | ONLY | OR | ORDER | OUTER | PRIMARY
  | RETURNING | SELECT | SOME | TABLE | THEN | TO | TRUE | UNIQUE | USING | WHEN | WHERE
  | WITH | BOTH | COLLATE | EXCEPT | INTERSECT | LATERAL | LEADING | RIGHT | TRAILING | UNION | WINDOW
  ;

name
  : NAME | QUOTED_NAME
  | ABORT | ADD | ALTER | ALWAYS | BEGIN | BY | CASCADE | CHARACTER | CHARACTERISTICS | COMMIT
  | COMMITTED | CONFLICT | CONTINUE | COPY | CSV | DEALLOCATE | DELETE | DELIMITER | DISCARD
  | DOUBLE | DROP | ESCAPE | EXISTS | EXPLAIN | FIRST | GENERATED | HEADER | IDENTITY | IF
  | INDEX | INSERT | INTERVAL | ISOLATION | KEY | LAST | LEVEL | LOCAL | NEXT | NO | NOTHING
  | NULLS | OF | OVERRIDING | PRECISION | PREPARE | QUOTE | READ | REPEATABLE | RESET | RESTART
  | RESTRICT | ROLLBACK | ROW | ROWS | SERIALIZABLE | SESSION | SET | SHARE | SHOW | START
  | STDIN | STDOUT | SYSTEM | TIME | TRANSACTION | TRUNCATE | UNCOMMITTED | UNKNOWN | UPDATE
  | VALUE | VALUES | VARYING | WITHOUT | WORK | WRITE | ZONE
  | YEAR | MONTH | DAY | HOUR | MINUTE | SECOND
  | AT | CURRENT | FILTER | FOLLOWING | MATERIALIZED | ORDINALITY | OVER | PARTITION | PRECEDING
  | RANGE | RECURSIVE | RENAME | UNBOUNDED
  ;
