package tidemark.drivers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.zaxxer.hikari.HikariDataSource;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.PersistenceException;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.SharedEntityManagerCreator;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;
import org.springframework.transaction.support.TransactionTemplate;
import tidemark.harness.Eventually;

/** Hibernate as Spring sets it up, with no dialect configured. */
class HibernateTest {
  private static final String FROM_HOME = "tidemark_reads_total{source=\"home\"}";
  private static final String FROM_NODE = "tidemark_reads_total{source=\"node\"}";

  @AutoClose private static HikariDataSource pool;
  @AutoClose private static EntityManagerFactory factory;
  private static EntityManager entities;

  @Entity(name = "Guest")
  @Table(name = "guests")
  static class Guest {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Version int version;

    @Column(nullable = false, unique = true)
    String name;

    @Column(precision = 9, scale = 2)
    BigDecimal credit = new BigDecimal("10.00");

    Instant joined = Instant.parse("2027-01-05T10:00:00Z");
  }

  @Entity
  @Table(name = "guests")
  static class Mismatched {
    @Id Long id;
    Boolean name;
  }

  @BeforeAll
  static void boot() throws Exception {
    pool = Sites.pool(Sites.NEAR);
    start(Guest.class, "update").close();
    factory = start(Guest.class, "validate");
    entities = SharedEntityManagerCreator.createSharedEntityManager(factory);
  }

  @Test
  void validationFindsAColumnOfTheWrongType() {
    Exception refusal =
        assertThrows(PersistenceException.class, () -> start(Mismatched.class, "validate"));
    assertTrue(refusal.getMessage().contains("wrong column type"), refusal.getMessage());
  }

  @Test
  void entitiesAreSavedLockedPagedAndRemoved() {
    long id = save("Ines");
    save("Ingrid");
    transactions(false)
        .executeWithoutResult(
            _ ->
                entities.find(Guest.class, id, LockModeType.PESSIMISTIC_WRITE).credit =
                    new BigDecimal("7.50"));
    List<Guest> page =
        transactions(true)
            .execute(
                _ ->
                    entities
                        .createQuery(
                            "from Guest where upper(name) like :start order by name desc",
                            Guest.class)
                        .setParameter("start", "IN%")
                        .setFirstResult(1)
                        .setMaxResults(5)
                        .getResultList());
    assertEquals(
        List.of("Ines 7.50 v1 2027-01-05T10:00:00Z"),
        page.stream()
            .map(g -> g.name + " " + g.credit + " v" + g.version + " " + g.joined)
            .toList());
    transactions(false).executeWithoutResult(_ -> entities.remove(entities.find(Guest.class, id)));
    assertNull(find(id));
  }

  @Test
  void readOnlyTransactionsAreCacheHits() throws Exception {
    long id = save("Omar");
    // A busy machine may send some reads home, so this waits for one unbroken run of hits.
    Eventually.expect(
        "twenty read-only transactions in a row to be answered by the node",
        () -> {
          double fromHome = reads(FROM_HOME);
          double fromNode = reads(FROM_NODE);
          for (int i = 0; i < 20; i++) {
            assertEquals("Omar", find(id).name);
          }
          return reads(FROM_HOME) == fromHome && reads(FROM_NODE) >= fromNode + 20;
        });
  }

  private static double reads(String series) throws Exception {
    return Sites.cluster().metric(Sites.NEAR, series);
  }

  private static long save(String name) {
    Guest guest = new Guest();
    guest.name = name;
    transactions(false).executeWithoutResult(_ -> entities.persist(guest));
    return guest.id;
  }

  private static Guest find(long id) {
    return transactions(true).execute(_ -> entities.find(Guest.class, id));
  }

  private static TransactionTemplate transactions(boolean readOnly) {
    TransactionTemplate template = new TransactionTemplate(new JpaTransactionManager(factory));
    template.setReadOnly(readOnly);
    return template;
  }

  private static EntityManagerFactory start(Class<?> entity, String schemaAction) {
    LocalContainerEntityManagerFactoryBean bean = new LocalContainerEntityManagerFactoryBean();
    bean.setDataSource(pool);
    bean.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
    bean.setManagedTypes(PersistenceManagedTypes.of(entity.getName()));
    bean.setJpaPropertyMap(
        Map.of("hibernate.hbm2ddl.auto", schemaAction, "hibernate.hbm2ddl.halt_on_error", true));
    bean.afterPropertiesSet();
    return bean.getObject();
  }
}
