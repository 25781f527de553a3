/** Predicts, for {@code postgres check}, what the sites would answer and what home would store. */
package tidemark.cli.fit;
