package tidemark.pgclient.passwords;

import com.ongres.stringprep.Tables;
import java.security.GeneralSecurityException;
import java.text.Normalizer;
import java.util.Arrays;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * SCRAM's salted password, as PostgreSQL makes it. Its {@code pg_saslprep} differs from RFC 4013,
 * and so from the SCRAM library: a zero-width space becomes a space, characters are checked before
 * they are normalized, and a password that would become empty stays as it is.
 */
final class PasswordHash {
  private PasswordHash() {}

  static byte[] of(String password, byte[] salt, int iterations) throws GeneralSecurityException {
    return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
        .generateSecret(new PBEKeySpec(prepare(password).toCharArray(), salt, iterations, 256))
        .getEncoded();
  }

  private static String prepare(String password) {
    int[] mapped =
        password
            .codePoints()
            .map(each -> Tables.prohibitionNonAsciiSpace(each) ? ' ' : each)
            .filter(each -> !Tables.mapToNothing(each))
            .toArray();
    return mapped.length == 0
            || Arrays.stream(mapped).anyMatch(PasswordHash::isProhibited)
            || mixesDirections(mapped)
        ? password
        : Normalizer.normalize(new String(mapped, 0, mapped.length), Normalizer.Form.NFKC);
  }

  private static boolean isProhibited(int character) {
    return Tables.unassignedCodePoints(character)
        || Tables.prohibitionAsciiControl(character)
        || Tables.prohibitionNonAsciiControl(character)
        || Tables.prohibitionPrivateUse(character)
        || Tables.prohibitionNonCharacterCodePoints(character)
        || Tables.prohibitionSurrogateCodes(character)
        || Tables.prohibitionInappropriatePlainText(character)
        || Tables.prohibitionInappropriateCanonicalRepresentation(character)
        || Tables.prohibitionChangeDisplayProperties(character)
        || Tables.prohibitionTaggingCharacters(character);
  }

  private static boolean mixesDirections(int[] characters) {
    return Arrays.stream(characters).anyMatch(Tables::bidirectionalPropertyRorAL)
        && (Arrays.stream(characters).anyMatch(Tables::bidirectionalPropertyL)
            || !Tables.bidirectionalPropertyRorAL(characters[0])
            || !Tables.bidirectionalPropertyRorAL(characters[characters.length - 1]));
  }
}
