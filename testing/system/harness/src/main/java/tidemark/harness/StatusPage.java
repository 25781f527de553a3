package tidemark.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.openqa.selenium.chrome.ChromeDriver;

/** A node's status page, open in a real browser. */
public final class StatusPage implements AutoCloseable {
  private final ChromeDriver browser = Browser.open();

  public void visit(DevCluster cluster, String node) {
    visit(cluster.url(node, "/").toString());
  }

  public void visit(String url) {
    browser.get(url);
  }

  public String run(String script, Object... arguments) {
    return String.valueOf(browser.executeScript(script, arguments));
  }

  public int count(String selector) {
    return Integer.parseInt(run("return document.querySelectorAll(arguments[0]).length", selector));
  }

  /** What the first match shows, with tabs between cells; empty if there is none. */
  public String text(String selector) {
    return run("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  /** Waits until part of that text matches. */
  public void await(String selector, String regex) throws InterruptedException {
    Pattern wanted = Pattern.compile(regex, Pattern.DOTALL);
    try {
      Eventually.expect(regex, () -> wanted.matcher(text(selector)).find());
    } catch (AssertionError e) {
      throw new AssertionError("no " + regex + " in " + text(selector), e);
    }
  }

  /** At a phone's width and a tablet's, no text may reach past its card or the screen. */
  public void assertNothingIsClipped() throws InterruptedException {
    for (int width : List.of(360, 920)) {
      browser.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", width, "height", 740, "deviceScaleFactor", 1, "mobile", false));
      Eventually.expect(
          "the plots to shrink",
          () ->
              run("return [...document.querySelectorAll('.uplot')].every("
                      + "plot => plot.clientWidth <= plot.parentElement.clientWidth)")
                  .equals("true"));
      assertEquals(
          "[]",
          run(
              """
              return [...document.querySelectorAll('html, li, section, td')]
                .filter(box => box.scrollWidth > box.clientWidth + 1)
                .map(box => box.tagName + ' ' + box.innerText.slice(0, 40))
              """),
          "at " + width + " px");
    }
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  @Override
  public void close() {
    browser.quit();
  }
}
