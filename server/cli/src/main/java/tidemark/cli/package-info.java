/**
 * The tidemark command: flags, settings files and messages for people. It runs on the main thread,
 * and starts nodes.
 */
package tidemark.cli;
