//! The sizes of thumbnails, and shrinking a picture to one.

use std::{
    fmt,
    io::{self, Cursor, Read, Write},
    process::ExitCode,
    str::FromStr,
};

use halyard_model::{Error, Result};
use image::{
    DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, ImageResult,
    codecs::jpeg::JpegEncoder,
    error::{LimitError, LimitErrorKind},
    metadata::Orientation,
};
use ruma::media::Method;
use rustix::process::{Resource, Rlimit, setrlimit};

pub const MOST_PIXELS: u64 = 50_000_000;
/// The exit code for a picture with more. Any other failure means that it cannot be read.
pub const TOO_MANY_PIXELS: u8 = 3;
/// The system holds the process to it, since no decoder says in advance how much it will take.
pub const MOST_MEMORY_BYTES: u64 = 400_000_000;
const MOST_DECODED_BYTES: u64 = 4 * MOST_PIXELS;
const JPEG_QUALITY: u8 = 80;

/// The spec's five, and larger ones for dense screens. Being few, they bound what a file adds.
pub const SIZES: [Size; 8] = [
    Size::Crop(32),
    Size::Crop(96),
    Size::Crop(256),
    Size::Crop(512),
    Size::Scale(320, 240),
    Size::Scale(640, 480),
    Size::Scale(800, 600),
    Size::LARGEST,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Size {
    /// The middle square.
    Crop(u32),
    /// All of the picture, within a width and a height.
    Scale(u32, u32),
}

impl Size {
    pub(crate) const LARGEST: Self = Self::Scale(1600, 1200);

    /// The smallest that is no smaller than asked. `None` stands for the file itself.
    pub(crate) fn covering(
        method: Option<Method>,
        width: u64,
        height: u64,
    ) -> Result<Option<Self>> {
        let may_crop = match method {
            Some(Method::Crop) => width == height,
            Some(Method::Scale) | None => false,
            Some(_) => return Err(Error::invalid_param("`method` must be crop or scale")),
        };
        if width == 0 || height == 0 {
            return Err(Error::invalid_param("`width` and `height` must be at least 1"));
        }
        Ok(SIZES.into_iter().find(|size| match *size {
            Self::Crop(side) => may_crop && width <= side.into(),
            Self::Scale(wide, high) => width <= wide.into() && height <= high.into(),
        }))
    }

    pub(crate) fn query(self) -> String {
        match self {
            Self::Crop(side) => format!("?method=crop&width={side}&height={side}"),
            Self::Scale(width, height) => format!("?method=scale&width={width}&height={height}"),
        }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Crop(side) => write!(f, "crop-{side}"),
            Self::Scale(width, height) => write!(f, "scale-{width}x{height}"),
        }
    }
}

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        SIZES.into_iter().find(|size| size.to_string() == text).ok_or("there is no such size")
    }
}

/// Whether a file that begins so is of a kind that has thumbnails.
pub fn is_picture(start: &[u8]) -> bool {
    image::guess_format(start).is_ok_and(|format| format.reading_enabled())
}

/// Whether a file that begins so may be animated. Its type does not tell: most APNGs are sent as `image/png`.
pub fn may_move(start: &[u8]) -> bool {
    const WEBP_ANIMATION_FLAG: u8 = 2;
    match image::guess_format(start) {
        Ok(ImageFormat::Gif) => true,
        // An animation is announced before the first pixels.
        Ok(ImageFormat::Png) => {
            start.windows(4).find(|it| matches!(*it, b"acTL" | b"IDAT")) != Some(b"IDAT")
        }
        Ok(ImageFormat::WebP) => {
            start.get(12..16) == Some(b"VP8X")
                && start.get(20).is_some_and(|flags| flags & WEBP_ANIMATION_FLAG != 0)
        }
        _ => false,
    }
}

/// All that `halyard thumbnail` does. It yields the processor to everything else on the machine.
pub fn shrink_standard_input(size: Size) -> io::Result<ExitCode> {
    _ = rustix::process::nice(19);
    for (resource, most) in [(Resource::Data, MOST_MEMORY_BYTES), (Resource::Core, 0)] {
        // It fails only if the limit is lower already.
        _ = setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) });
    }
    let mut file = Vec::new();
    io::stdin().read_to_end(&mut file)?;
    Ok(match shrink(&file, size) {
        Ok(thumbnail) => {
            io::stdout().write_all(&thumbnail)?;
            io::stdout().flush()?;
            ExitCode::SUCCESS
        }
        Err(ImageError::Limits(_)) => TOO_MANY_PIXELS.into(),
        Err(_) => ExitCode::FAILURE,
    })
}

/// A JPEG, or a PNG if the picture has transparency. It is never enlarged.
fn shrink(file: &[u8], size: Size) -> ImageResult<Vec<u8>> {
    let mut reader = ImageReader::new(Cursor::new(file)).with_guessed_format()?;
    let mut limits = image::Limits::default();
    limits.max_alloc = Some(MOST_DECODED_BYTES);
    reader.limits(limits);
    let mut decoder = reader.into_decoder()?;
    let (width, height) = decoder.dimensions();
    if u64::from(width) * u64::from(height) > MOST_PIXELS
        || decoder.total_bytes() > MOST_DECODED_BYTES
    {
        return Err(ImageError::Limits(LimitError::from_kind(LimitErrorKind::DimensionError)));
    }
    let orientation = orientation(&mut decoder)?;
    let picture = DynamicImage::from_decoder(decoder)?;

    // Cropping and turning each make a copy, so they come after the shrinking.
    let mut small = match size {
        Size::Crop(side) => {
            let (square, side) = (width.min(height), side.min(width).min(height));
            let scaled =
                |length: u32| (u64::from(length) * u64::from(side) / u64::from(square)) as u32;
            let (width, height) = (scaled(width), scaled(height));
            let whole = picture.thumbnail_exact(width, height);
            whole.crop_imm((width - side) / 2, (height - side) / 2, side, side)
        }
        Size::Scale(wide, high) => {
            use Orientation::{Rotate90, Rotate90FlipH, Rotate270, Rotate270FlipH};
            let is_sideways =
                matches!(orientation, Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH);
            let (wide, high) = if is_sideways { (high, wide) } else { (wide, high) };
            picture.thumbnail(wide.min(width), high.min(height))
        }
    };
    small.apply_orientation(orientation);
    let mut encoded = Cursor::new(Vec::new());
    let pixels = small.to_rgba8();
    if pixels.pixels().any(|pixel| pixel[3] < u8::MAX) {
        pixels.write_to(&mut encoded, ImageFormat::Png)?;
    } else {
        JpegEncoder::new_with_quality(&mut encoded, JPEG_QUALITY).encode_image(&small.to_rgb8())?;
    }
    Ok(encoded.into_inner())
}

/// Some programs put the name of JPEG's segment before the Exif data of any format.
fn orientation(decoder: &mut impl ImageDecoder) -> ImageResult<Orientation> {
    let exif = decoder.exif_metadata()?.unwrap_or_default();
    let exif = exif.strip_prefix(b"Exif\0\0").unwrap_or(&exif);
    Ok(Orientation::from_exif_chunk(exif).unwrap_or(Orientation::NoTransforms))
}

#[cfg(test)]
mod tests {
    use image::{
        ExtendedColorType, GenericImageView, ImageEncoder, Rgba, RgbaImage,
        codecs::{png::PngEncoder, webp::WebPEncoder},
    };

    use super::*;

    fn shrunk(file: &[u8], size: Size) -> (ImageFormat, (u32, u32)) {
        let thumbnail = shrink(file, size).unwrap();
        let format = image::guess_format(&thumbnail).unwrap();
        (format, image::load_from_memory(&thumbnail).unwrap().dimensions())
    }

    fn plain(width: u32, height: u32, alpha: u8, format: ImageFormat) -> Vec<u8> {
        let mut file = Cursor::new(Vec::new());
        RgbaImage::from_pixel(width, height, Rgba([9, 9, 9, alpha]))
            .write_to(&mut file, format)
            .unwrap();
        file.into_inner()
    }

    #[test]
    fn a_request_gets_the_next_size_up() {
        let size = |method, width, height| Size::covering(method, width, height).unwrap();
        assert_eq!(size(Some(Method::Crop), 33, 33), Some(Size::Crop(96)));
        assert_eq!(size(Some(Method::Crop), 300, 100), Some(Size::Scale(320, 240)));
        assert_eq!(size(None, 32, 241), Some(Size::Scale(640, 480)));
        assert_eq!(size(None, 1601, 1), None);
    }

    #[test]
    fn pictures_keep_their_shape_and_transparency_and_never_grow() {
        use ImageFormat::{Gif, Jpeg, Png, WebP};
        for format in [Png, Gif, WebP] {
            assert_eq!(
                shrunk(&plain(400, 100, 255, format), Size::Scale(320, 240)),
                (Jpeg, (320, 80))
            );
            assert_eq!(shrunk(&plain(400, 100, 0, format), Size::Crop(96)), (Png, (96, 96)));
        }
        assert_eq!(shrunk(&plain(40, 10, 255, Png), Size::Scale(320, 240)).1, (40, 10));
        assert_eq!(shrunk(&plain(40, 10, 255, Png), Size::Crop(32)).1, (10, 10));
        assert_eq!(shrunk(&plain(9000, 1, 255, Png), Size::Scale(320, 240)).1, (320, 1));
    }

    #[test]
    fn a_crop_is_the_middle_square() {
        for (width, height) in [(300, 100), (100, 300)] {
            let is_middle =
                |x: u32, y: u32| (100..200).contains(&if width > height { x } else { y });
            let picture =
                RgbaImage::from_fn(width, height, |x, y| Rgba([9, 9, 9, is_middle(x, y).into()]));
            let mut file = Cursor::new(Vec::new());
            picture.write_to(&mut file, ImageFormat::Png).unwrap();
            let thumbnail = shrink(file.get_ref(), Size::Crop(96)).unwrap();
            assert!(image::load_from_memory(&thumbnail).unwrap().pixels().all(|it| it.2[3] == 1));
        }
    }

    #[test]
    fn a_photo_taken_sideways_is_turned() {
        fn photo(mut encoder: impl ImageEncoder, exif: &[u8]) {
            encoder.set_exif_metadata(exif.to_vec()).unwrap();
            encoder.write_image(&[0; 480 * 240 * 3], 480, 240, ExtendedColorType::Rgb8).unwrap();
        }
        let turned = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
        let mut files = [const { Vec::new() }; 4];
        photo(JpegEncoder::new(&mut files[0]), turned);
        photo(PngEncoder::new(&mut files[1]), turned);
        photo(WebPEncoder::new_lossless(&mut files[2]), turned);
        photo(WebPEncoder::new_lossless(&mut files[3]), &[b"Exif\0\0", &turned[..]].concat());
        assert_eq!(files.map(|file| shrunk(&file, Size::Scale(320, 240)).1), [(120, 240); 4]);
    }
}
