use encoding_rs::{KOI8_R, UTF_8, WINDOWS_1251};

use super::*;

const XHTML: &str = "application/xhtml+xml";

fn described(label: &str, page: &[u8]) -> Description {
    describe(&"http://a.test/b/c".parse().unwrap(), label.parse().ok().as_ref(), page)
}

fn title(label: &str, page: &[u8]) -> Option<String> {
    described(label, page).fields.remove("og:title")
}

#[test]
fn open_graph_comes_before_plain_html_and_text_stays_text() {
    let page = br#"<script>"<meta property=og:title content=script>"</script><title>Plain</title>
        <!-- <meta property="og:title" content="comment"> --><meta property=og:title content="">
        <META Property="OG:Title" content="Knots &amp; &lt;b&gt;sails">
        <meta property="og:title" content="second"><meta property="og:description" content=" ">
        <meta property=other name=description content="Two
          lines"><meta property="og:video" content="left out">"#;
    let described = Vec::from_iter(described("text/html", page).fields);
    let expected = [("og:description", "Two lines"), ("og:title", "Knots & <b>sails")];
    assert_eq!(described, expected.map(|(name, text)| (name, text.to_owned())));
    assert_eq!(title("", b"<title> a <i> &#1; b</title><svg><title>c").unwrap(), "a <i> b");
    assert_eq!(title("", b"<p>Nothing"), None);
    assert_eq!(title("text/plain", b"<title>No page"), None);
}

#[test]
fn a_drawings_title_is_not_the_pages() {
    let drawing = "<svg><svg></svg><title>Icon</title></svg><svg/><svg><title/></svg>";
    assert_eq!(title("", drawing.as_bytes()), None);
    assert_eq!(title("", format!("{drawing}<title>Page").as_bytes()).unwrap(), "Page");
}

#[test]
fn xhtml_has_empty_scripts_and_cdata() {
    let page = b"<script src='a'/><script><![CDATA[ a > '<title>no' ]]></script>\
        <title>a <![CDATA[<&>]]> b</title>";
    assert_eq!(title(XHTML, page).unwrap(), "a <&> b");
}

#[test]
fn a_pictures_address_is_relative_to_the_base() {
    let picture = |head: &str| {
        let page = format!("<meta name=og:image content><meta name=og:image content=d.png>{head}");
        described("", page.as_bytes()).picture.unwrap().to_string()
    };
    assert_eq!(picture(""), "http://a.test/b/d.png");
    assert_eq!(picture("<base target=x><base href=/e/><base href=/f/>"), "http://a.test/e/d.png");
}

#[test]
fn a_pictures_address_that_is_too_long_to_fetch_is_not_kept() {
    let page = format!("<meta name=og:image content={}>", "😀".repeat(1000));
    assert_eq!(described("", page.as_bytes()).picture, None);
}

#[test]
fn a_second_header_of_the_same_type_keeps_the_charset() {
    for (second, expected) in [
        ("text/html", "text/html;charset=gbk"),
        ("text/html;charset=big5", "text/html;charset=big5"),
        (XHTML, XHTML),
    ] {
        let labels = ["text/html;charset=gbk", second].map(|it| it.parse().unwrap());
        assert_eq!(encoding::label_among(labels.into_iter()).unwrap().to_string(), expected);
    }
}

#[test]
fn the_encoding_is_the_marks_or_else_the_headers_or_else_the_pages() {
    let page = b"<meta charset='Shift_JIS'><title>\x93\xfa";
    assert_eq!(title("text/html", page).unwrap(), "日");
    assert_eq!(title("text/html; charset=none", page).unwrap(), "日");
    assert_eq!(title(r#"Text/HTML;a="charset=gbk"; Charset="latin1";"#, page).unwrap(), "“ú");
    assert_eq!(title("text/html; charset=gbk", "\u{feff}<title>日".as_bytes()).unwrap(), "日");
    assert_eq!(title("text/html", "<meta charset=utf-16><title>日".as_bytes()).unwrap(), "日");
}

/// The title is too short for a guess to tell these encodings apart.
#[test]
fn only_the_pages_own_declaration_names_its_encoding() {
    let tracker = format!("<script>{}</script><meta charset=NAME>", "var a = 1;".repeat(200));
    for (label, head) in [
        ("", r#"<script charset="gbk"></script><meta charset="NAME">"#),
        ("", "<!-- <meta charset=gbk> --><meta charset=none><meta charset = 'NAME'>"),
        ("", "<meta name=a content='charset=gbk'><meta charset=NAME><meta charset=gbk>"),
        ("", "<meta content='text/html; charset=NAME' http-equiv=Content-Type>"),
        ("", "<meta http-equiv=content-type content='charset=NAME'>"),
        ("", r#"<meta http-equiv=content-type content="text/html; charset='NAME'">"#),
        ("", r#"<meta http-equiv=content-type content='charset; CHARSET = "NAME" a'>"#),
        ("", "<meta http-equiv=content-type content='text/html charset = NAME a'>"),
        ("", r#"<meta http-equiv=content-type content="charset='gbk"><meta charset=NAME>"#),
        ("", &tracker),
        ("", "<?xml version='1.0' encoding='gbk'?><meta charset=NAME>"),
        ("", "<?xml version='1.0' encoding='NAME'?>"),
        (XHTML, "<?xml version='1.0' encoding='NAME'?><meta charset='gbk'/>"),
    ] {
        for encoding in [UTF_8, WINDOWS_1251, KOI8_R] {
            let page = head.replace("NAME", encoding.name()) + "<title>aЯ</title>";
            assert_eq!(title(label, &encoding.encode(&page).0).unwrap(), "aЯ", "{page}");
        }
    }
}

#[test]
fn an_encoding_that_nothing_names_is_guessed() {
    assert_eq!(title("", b"<title>Caf\xe9 cr\xe8me</title>").unwrap(), "Café crème");
    let page = "<title>Привет, мир</title>И";
    assert_eq!(title("", &WINDOWS_1251.encode(page).0).unwrap(), "Привет, мир");
    assert_eq!(title("", &page.as_bytes()[..page.len() - 1]).unwrap(), "Привет, мир");
}

#[test]
fn a_long_title_is_cut_between_characters() {
    let page = format!("<title>{}", "é".repeat(100_000));
    assert_eq!(title("", page.as_bytes()).unwrap(), "é".repeat(300));
}
