/** Which queries the site may answer, for which role and under which settings. */
package tidemark.session.verdicts;
